package hub

// SetNodes changes the hub nodes; see multiraft.Host.SetNodes.
func (n *Node) SetNodes(nodes, leavingNodes []string) error {
	return n.host.SetNodes(nodes, leavingNodes)
}

// IsBalanced reports whether every replica is on the node where it belongs.
func (n *Node) IsBalanced() bool { return n.host.IsBalanced() }
