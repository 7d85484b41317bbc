package node

import "errors"

func (s *server) startCoordinator() error { return errors.New("this build has no coordinator") }
