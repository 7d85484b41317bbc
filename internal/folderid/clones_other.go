//go:build !linux

package folderid

// Machine knows nothing here, since a laptop's name can change with its network.
func Machine(string) string { return "" }

func isOnOwnDisk(string) bool { return false }
