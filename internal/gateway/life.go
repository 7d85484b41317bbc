package gateway

// WriteHeader may pass on a coordinator's sign of life, long after the server's own time-out.
func (e *exchange) WriteHeader(status int) {
	e.allow(e.control.SetWriteDeadline, e.limits.writeStall)
	e.ResponseWriter.WriteHeader(status)
}
