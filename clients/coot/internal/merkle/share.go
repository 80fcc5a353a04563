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

// VisitChanges visits in ascending order every index at which the list differs from base, which must not be longer,
// and the other indices of those pages. Its cost follows the number of changes.
func (l *List[T]) VisitChanges(base *List[T], visit func(index uint64)) {
	l.visitNodeChanges(l.top, base.top, l.schema.height, 0, visit)
}

func (l *List[T]) visitNodeChanges(current, base *node[T], height int, start uint64, visit func(index uint64)) {
	// A missing node has only zero elements.
	if current == nil {
		current = newNode[T](height)
	}
	if base == nil {
		base = newNode[T](height)
	}
	for child := range fanout {
		childStart := start + uint64(child)<<(height-2)
		switch {
		case current.roots[child] == base.roots[child]:
		case height > 4:
			l.visitNodeChanges(current.nodes[child], base.nodes[child], height-2, childStart, visit)
		default:
			for index := childStart; index < min(childStart+fanout, l.length); index++ {
				visit(index)
			}
		}
	}
}
