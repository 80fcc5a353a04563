//go:build gatewayfaults && linux

package faults_test

import (
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
)

// checkPlantedErrors changes one fact of a correct record at a time, and requires the checker to name the rule.
func (n *network) checkPlantedErrors(correct *checker) {
	var paid, returned *order
	for _, o := range correct.orders {
		if o.originalUETR != "" && o.getOutcome().Status == statusSettled {
			returned = o
		} else if o.getOutcome().Status == statusSettled {
			paid = o
		}
	}
	if paid == nil || returned == nil {
		n.Fatal("the record lacks a settled payment or a settled return")
	}
	findTransfer := func(r *record, o *order) *transfer {
		return &r.Transfers[slices.IndexFunc(r.Transfers, func(t transfer) bool { return t.ID == o.getOutcome().TransferID })]
	}
	replaceText := func(r *record, linePrefix, old, replacement string) {
		e := &r.Exchanges[slices.IndexFunc(r.Exchanges, func(e exchange) bool {
			return strings.HasPrefix(e.Line, linePrefix) && strings.Contains(e.Response, old)
		})]
		e.Response = strings.ReplaceAll(e.Response, old, replacement)
	}
	deleteExchanges := func(r *record, isSelected func(exchange) bool) {
		r.Exchanges = slices.DeleteFunc(r.Exchanges, isSelected)
	}
	answered := correct.cloneRecord() // Most requests have no answer, and only slow the checker down.
	deleteExchanges(&answered, func(e exchange) bool { return e.HTTPStatus == 0 && e.Request != acceptance })
	n.reportViolations(checkRecord(answered))
	var checks sync.WaitGroup
	defer checks.Wait()
	for _, planted := range []struct {
		rule   string
		change func(*record)
	}{
		{ruleValidAnswer, func(r *record) { replaceText(r, pollLine, "Debtor", "Other") }},
		{ruleComplete, func(r *record) {
			deleteExchanges(r, func(e exchange) bool { return e.Request == paid.message && e.Gateway == 1 })
		}},
		{ruleEqualOutcomes, func(r *record) { replaceText(r, outcomeLine, statusRejected, statusSettled) }},
		{ruleRejected, func(r *record) { replaceText(r, payLine, statusSettled, statusRejected) }},
		{ruleRejected, func(r *record) { replaceText(r, outcomeLine, statusSettled, statusRejected) }},
		{ruleSettled, func(r *record) { findTransfer(r, paid).IsSettled = false }},
		{ruleSettled, func(r *record) { findTransfer(r, paid).Amount++ }},
		{ruleSettled, func(r *record) { r.Transfers = append(r.Transfers, *findTransfer(r, paid)) }},
		{ruleAccepted, func(r *record) { deleteExchanges(r, func(e exchange) bool { return e.Request == acceptance }) }},
		{ruleOneCredit, func(r *record) { r.Credits = r.Credits[1:] }},
		{ruleOneCredit, func(r *record) { r.Credits = append(r.Credits, r.Credits[0]) }},
		{ruleOneCredit, func(r *record) { r.Credits[0].Message = r.Credits[1].Message }},
		{ruleOneCredit, func(r *record) {
			r.Transfers = append(r.Transfers, transfer{ID: "unordered", Amount: 1, IsSettled: true})
		}},
		{ruleReturnCap, func(r *record) { findTransfer(r, returned).Amount += maxAmount }},
		{ruleCancellation, func(r *record) { replaceText(r, "DELETE", `"status":"settled"`, `"status":"expired"`) }},
		{ruleBalance, func(r *record) { r.Balances[0]++ }},
	} {
		wrong := answered.cloneRecord()
		planted.change(&wrong)
		checks.Go(func() {
			if violations := checkRecord(wrong).violations; len(violations[planted.rule]) == 0 {
				n.Errorf("a planted error violates rules=%q, expected %q", slices.Collect(maps.Keys(violations)), planted.rule)
			}
		})
	}
}

// checkNoCustomerData stops every process, and expects only a planted file among the stores, outboxes and logs.
func (n *network) checkNoCustomerData() {
	for _, p := range n.listProcesses() {
		n.killProcess(p)
	}
	plantedPath := n.GetPath(n.Members[0].Nodes[0].Path + "/planted")
	n.Must(os.WriteFile(plantedPath, []byte(newPayment(0, 1, 1).creditor), 0o600))
	paths, err := findCustomerData(n.Directory)
	n.Must(err)
	if !slices.Equal(paths, []string{plantedPath}) {
		n.Errorf("files=%q have customer data, expected only %s", paths, plantedPath)
	}
}
