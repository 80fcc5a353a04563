package pool

// CountUnsentSenders returns the number of senders that the forwarding pass tracks.
func (p *Pool) CountUnsentSenders() int { return len(p.forwarding.unsent) }
