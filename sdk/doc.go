// Package sdk is the Go client of a Puddlewick network (spec/api.md).
//
// [Client] has one method for each endpoint of one node, and [Pool] fails over
// between several. Both return what the node says. [Verifier] checks balances
// and results against finality proofs instead, starting from the genesis.
//
// A payment system should send through package outbox, which assigns nonces,
// resubmits and never pays one UETR twice. docs/bank/sdk.md is the guide.
package sdk
