package launch

import "slices"

// Restart kills all the nodes of a role, and then starts them again. It does not wait until they are ready.
func (p *Pool) Restart(role string) error {
	other := func(child *process) bool { return child.Role != role }
	killed := slices.DeleteFunc(slices.Clone(p.processes), other)
	for _, child := range killed {
		_ = child.command.Process.Kill() // it may have ended already
	}
	p.processes = slices.DeleteFunc(p.processes, func(child *process) bool { return !other(child) })
	for _, child := range killed {
		<-child.exited
		if err := p.spawn(child.Node, child.Argv[1:]...); err != nil {
			return err
		}
		p.Nodes[slices.IndexFunc(p.Nodes, func(n Node) bool { return n.Name == child.Name })] = p.processes[len(p.processes)-1].Node
	}
	return nil
}
