package pki

import (
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
)

// A handshake is most of what a request costs a gateway, so one with too many must be able to say so before it.
// It does that with the TLS alert user_canceled, and only to a client that has offered comesBack among its protocols.
// Others would take the alert for a fault, and try again at once.
const comesBack = "tidepool-comes-back"

// CrowdedAlert is that alert's record: its type, version and length, and then the level fatal and the number 90.
const CrowdedAlert = "\x15\x03\x03\x00\x02\x02\x5a"

// A gateway cannot see whose a tunnel is, and many analysts may share an address. So a client shows a tag, which is one byte of a hash of
// its token: among its protocols after tagPrefix, and in the TagHeader of its tunnel. Nothing proves a tag, so it only shares out what an address may have.
const (
	tagPrefix = "tidepool-tag-"
	TagHeader = "Tidepool-Tag"
)

// TagOf returns the tag of a token's holder.
func TagOf(token string) string {
	return fmt.Sprintf("%02x", sha256.Sum256([]byte(tagPrefix + token))[0])
}

// TagIn returns a client's tag, or nothing.
func TagIn(hello *tls.ClientHelloInfo) string {
	for _, protocol := range hello.SupportedProtos {
		if tag, found := strings.CutPrefix(protocol, tagPrefix); found {
			return tag
		}
	}
	return ""
}

// ComingBack returns config, changed to show a tag, and to say that its client heeds [IsCrowded].
func ComingBack(config *tls.Config, tag string) *tls.Config {
	config.NextProtos = []string{"http/1.1", comesBack, tagPrefix + tag}
	return config
}

// ComesBack reports whether a client may be sent the [CrowdedAlert].
func ComesBack(hello *tls.ClientHelloInfo) bool {
	return slices.Contains(hello.SupportedProtos, comesBack)
}

// IsCrowded reports whether a handshake has failed because the gateway asks its client to come back later.
func IsCrowded(err error) bool {
	alert, ok := errors.AsType[*net.OpError](err)
	return ok && alert.Op == "remote error" && alert.Err.Error() == tls.AlertError(CrowdedAlert[len(CrowdedAlert)-1]).Error()
}
