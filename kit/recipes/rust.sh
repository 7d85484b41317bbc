# shellcheck shell=bash disable=SC2154
# Unpacks Debian's Rust, and builds its standard library for a target of our own, on which a usize has 64 bits.
# rust/target.json still calls the processor wasm32. Crates know WASI only by that name, and some choose a weaker hash for wasm64.
# This release has the LLVM of clang-19.
version=$(apt-cache madison rustc-web | grep -oP -m 1 ' \K1\.85\.\S+') ||
  { echo "The kit needs Debian 12's rustc-web 1.85, which apt does not list. Run apt-get update." && exit 1; }
apt-get -qq download {rustc-web,libstd-rust-web-dev,libstd-rust-web-1.85}"=$version"
for package in *.deb; do dpkg -x "$package" unpacked; done
mkdir -p "$built/bin" "$built/libexec" "$built/lib/rustlib/wasm64-wasi/lib"
mv unpacked/usr/bin/rustc "$built/libexec"
mv unpacked/usr/lib/*-linux-gnu/* "$built/lib"
mv unpacked/usr/lib/rustlib/*-linux-gnu "$built/lib/rustlib"
install -m 755 "$kit/recipes/rust/rustc" "$built/bin"
cp "$kit/recipes/rust/target.json" "$built/lib/rustlib/wasm64-wasi"

# The source package also has 900 MB of compilers for other processors, so only one of its files is fetched.
read -r address _ _ checksum < <(download "rustc-web=$version" --print-uris | grep '\.orig\.tar\.xz')
/usr/lib/apt/apt-helper download-file "${address//\'/}" source.tar.xz "$checksum"
tar -xf source.tar.xz --strip-components 1 --wildcards '*/library' '*/vendor/'{cfg-if-1.0.0,hashbrown-0.15.2,libc-0.2.169,rustc-demangle-0.1.24,'wasi-0.11*'}

edit 's/(c_u?long = [iu])32/\164/' vendor/libc-*/src/wasi/mod.rs
calls=(vendor/wasi-*/src/lib_generated.rs)
while read -r call; do
  edit "/^pub unsafe fn $call\(/,/^}/ {s/wasi_snapshot_preview1::/wide::__wasi_/; s/ as i32 as / as /; s/ as i32/ as _/g}" "${calls[0]}"
done < <(grep -oP '__wasi_\K\w+' "$kit/recipes/rust/wide.rs")
cat "$kit/recipes/rust/wide.rs" >>"${calls[0]}"

# The order of a HashMap with a fixed hasher depends on how many slots it searches at once, which is 16 on x86.
edit 's/(GroupWord = )u64/\1u128/; s/NonZeroU64/NonZeroU128/; s/u64::from_ne_bytes\(\[(.*); 8\]\)/u128::from_ne_bytes([\1; 16])/' vendor/hashbrown-*/src/control/group/generic.rs

# Rust's library leaves these out for WASI, and the kit's C library has them.
system=library/std/src/sys/pal/wasi
edit 's/libc::__wasilibc_get_environ\(\)/libc::environ/; s/panic!\("no filesystem on wasm"\)/PathBuf::from("\/tmp")/' $system/os.rs
edit '/^pub fn getpid/,/^}/ s/panic.*/extern "C" { fn getpid() -> u32; } unsafe { getpid() }/' $system/os.rs
edit '/^pub fn canonicalize/,/^}/d' $system/fs.rs
cat "$kit/recipes/rust/canonicalize.rs" >>$system/fs.rs

lib=$built/lib/rustlib/wasm64-wasi/lib
compile() { # NAME EDITION FOLDER 'CRATES THAT IT USES' FLAGS...
  local used flags=("${@:5}")
  for used in $4; do flags+=(--extern "$used=$lib/lib$used.rlib"); done
  RUSTC_BOOTSTRAP=1 STD_ENV_ARCH=wasm32 "$built/bin/rustc" --target wasm64-wasi --crate-type rlib --crate-name "$1" --edition "$2" "$3/src/lib.rs" \
    --out-dir "$lib" -Copt-level=3 -Cmetadata=tidepool-kit --cap-lints allow -Zforce-unstable-if-unmarked --remap-path-prefix "$PWD=." \
    --cfg 'feature="rustc-dep-of-std"' "${flags[@]}"
}
# This crate would hold arithmetic that a processor lacks. A model is linked with clang's instead.
mkdir -p builtins/src
echo '#![feature(compiler_builtins)] #![compiler_builtins] #![no_std]' >builtins/src/lib.rs
base='core compiler_builtins'
compile core 2021 library/core ''
compile compiler_builtins 2021 builtins core
compile alloc 2021 library/alloc "$base"
compile cfg_if 2018 vendor/cfg-if-* "$base"
compile libc 2021 vendor/libc-* compiler_builtins --extern "rustc_std_workspace_core=$lib/libcore.rlib"
compile wasi 2018 vendor/wasi-* "$base"
compile rustc_demangle 2015 vendor/rustc-demangle-* "$base"
compile hashbrown 2021 vendor/hashbrown-* "$base alloc" '--cfg=feature="'{nightly,rustc-internal-api,raw-entry}'"'
compile unwind 2021 library/unwind "$base cfg_if"
compile panic_abort 2021 library/panic_abort "$base alloc cfg_if libc" -Cpanic=abort
compile std_detect 2021 library/stdarch/crates/std_detect "$base alloc cfg_if"
compile std 2021 library/std "$base alloc cfg_if libc wasi rustc_demangle hashbrown unwind panic_abort std_detect" --cfg backtrace_in_libstd
