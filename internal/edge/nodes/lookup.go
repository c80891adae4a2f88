package nodes
