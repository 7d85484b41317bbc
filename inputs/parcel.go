package inputs

import "github.com/tidepool-compute/tidepool/contract"

// A parcel is the small files of one listing, end to end and in order. A request costs every machine on its
// way far more than a small file's bytes do, and shards mostly read neighbours. The listing tells where
// each file lies in the parcel and proves it, so a parcel has no bytes of its own.

// MaxParcelFileBytes is the size of the largest file that is in its listing's parcel.
const MaxParcelFileBytes = 4 << 10

// ParcelBytes returns how much of a parcel some files take. Given those before a file, that is the file's offset.
func ParcelBytes(files []contract.Digest) (bytes uint64) {
	for _, file := range files {
		if file.Size <= MaxParcelFileBytes {
			bytes += file.Size
		}
	}
	return bytes
}

// IsParcelOf reports whether parcel is exactly that of a listing's files.
func IsParcelOf(files []contract.Digest, parcel []byte) bool {
	if uint64(len(parcel)) != ParcelBytes(files) {
		return false
	}
	for _, file := range files {
		if file.Size > MaxParcelFileBytes {
			continue
		}
		if contract.DigestOf(parcel[:file.Size]) != file {
			return false
		}
		parcel = parcel[file.Size:]
	}
	return true
}
