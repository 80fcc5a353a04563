package signerport

// requestPeerAnswers starts a set of requests for the signers that have attached since the last set, unless that is still open (SERVE-12).
func (p *Port) requestPeerAnswers() {
	var waiting []*Session
	unlock := p.lock()
	if !p.hasOpenPeerRequests {
		for _, current := range p.sessions {
			if !current.hasPeerRequests {
				current.hasPeerRequests = true
				waiting = append(waiting, current)
			}
		}
		p.hasOpenPeerRequests = len(waiting) > 0
	}
	unlock()
	if len(waiting) == 0 {
		return
	}
	p.node.PingPeers(func(haveAllAnswered bool) {
		for _, current := range waiting {
			current.isPeersAnsweredDue.Store(haveAllAnswered)
		}
		defer p.lock()()
		p.hasOpenPeerRequests = false
		p.Signal.Notify()
	})
}
