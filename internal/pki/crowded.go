package pki

import (
	"crypto/tls"
	"errors"
	"net"
	"slices"
)

// A handshake is most of what a request costs a gateway, so one with too many must be able to say so before it.
// It does that with the TLS alert user_canceled, and only to a client that has offered comesBack among its protocols.
// Others would take the alert for a fault, and try again at once.
const comesBack = "tidepool-comes-back"

// CrowdedAlert is that alert's record: its type, version and length, and then the level fatal and the number 90.
const CrowdedAlert = "\x15\x03\x03\x00\x02\x02\x5a"

// ComingBack returns config, changed to say that its client heeds [IsCrowded].
func ComingBack(config *tls.Config) *tls.Config {
	config.NextProtos = []string{"http/1.1", comesBack}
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
