package merkle

// ShareWith returns an equal list that uses base's memory for every subtree with an equal root.
func (l *List[T]) ShareWith(base *List[T]) List[T] {
	if base.length != l.length {
		return *l // A root does not tell padding from an element whose root is zero.
	}
	return List[T]{l.schema, shareNode(l.top, base.top), l.length}
}

func shareNode[T any](current, base *node[T]) *node[T] {
	if current == nil || base == nil {
		return current
	}
	shared := *current
	for child := range fanout {
		if current.roots[child] == base.roots[child] {
			shared.nodes[child], shared.pages[child] = base.nodes[child], base.pages[child]
		} else {
			shared.nodes[child] = shareNode(current.nodes[child], base.nodes[child])
		}
	}
	if shared.nodes == current.nodes && shared.pages == current.pages {
		return current
	}
	return new(shared)
}
