package devnetdir

import "puddlewick.example/puddlewick/sdk"

// NewClient returns an API client of one node, with its member's token if it needs one.
func (d *Directory) NewClient(node Node) (*sdk.Client, error) {
	options, err := sdk.ReadOptions(d.GetTokenPath(node.Member), d.GetAuthorityPath())
	if err != nil {
		return nil, err
	}
	return sdk.NewClient(node.APIURL, options)
}

// NewPool returns a verifying client that fails over between the nodes in the order of GetMemberNodes.
func (d *Directory) NewPool(member uint64) (*sdk.Pool, error) {
	options, err := sdk.ReadOptions(d.GetTokenPath(member), d.GetAuthorityPath())
	if err != nil {
		return nil, err
	}
	if options.Verifier, err = sdk.NewVerifier(d.Network); err != nil {
		return nil, err
	}
	var urls []string
	for _, node := range d.GetMemberNodes(member) {
		urls = append(urls, node.APIURL)
	}
	return sdk.NewPool(urls, options)
}
