package paymentfile

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// knownChildren lists the elements whose effect on settlement has been examined. Any other is
// refused, since a later version of a schema may add a condition, as XpryDtTm did.
var knownChildren = map[string][]string{
	"SttlmInf":   {"SttlmMtd", "ClrSys"}, // The others name accounts and agents that settle elsewhere.
	"ClrSys":     {"Cd", "Prtry"},
	"PmtTpInf":   {"InstrPrty", "ClrChanl", "SvcLvl", "LclInstrm", "CtgyPurp"},
	"SttlmTmReq": {"CLSTm", "TillTm", "FrTm", "RjctTm"},
	"CdtTrfTxInf": strings.Fields(`PmtId PmtTpInf IntrBkSttlmAmt IntrBkSttlmDt SttlmPrty SttlmTmIndctn SttlmTmReq AccptncDtTm
		PoolgAdjstmntDt InstdAmt XchgRate AgrdRate ChrgBr ChrgsInf MndtRltdInf PmtSgntr InstgAgt InstdAgt
		PrvsInstgAgt PrvsInstgAgtAcct PrvsInstgAgt1 PrvsInstgAgt1Acct PrvsInstgAgt2 PrvsInstgAgt2Acct PrvsInstgAgt3 PrvsInstgAgt3Acct
		IntrmyAgt1 IntrmyAgt1Acct IntrmyAgt2 IntrmyAgt2Acct IntrmyAgt3 IntrmyAgt3Acct
		UltmtDbtr InitgPty Dbtr DbtrAcct DbtrAgt DbtrAgtAcct CdtrAgt CdtrAgtAcct Cdtr CdtrAcct UltmtCdtr
		InstrForCdtrAgt InstrForNxtAgt Purp RgltryRptg Tax RltdRmtInf RmtInf
		UndrlygAllcn UndrlygCstmrCdtTrf UndrlygFICdtTrf SplmtryData`),
	"TxInf": strings.Fields(`RtrId OrgnlGrpInf OrgnlInstrId OrgnlEndToEndId OrgnlTxId OrgnlUETR OrgnlClrSysRef OrgnlIntrBkSttlmAmt OrgnlIntrBkSttlmDt
		PmtTpInf RtrdIntrBkSttlmAmt IntrBkSttlmDt SttlmPrty SttlmTmIndctn SttlmTmReq RtrdInstdAmt XchgRate AgrdRate CompstnAmt ChrgBr ChrgsInf
		ClrSysRef InstgAgt InstdAgt RtrChain RtrRsnInf OrgnlTxRef SplmtryData`),
}

// checkInstruction refuses a group header or a transaction that is not an order to settle here.
func checkInstruction(query *xmlQuery, element *xmlElement, known []string) error {
	if settlement := query.getElement(element, "SttlmInf"); settlement != nil {
		if method := query.getText(settlement, "SttlmMtd"); method != "CLRG" {
			return fmt.Errorf("SttlmMtd=%.20q, expected CLRG: with COVE, INDA and INGA the money moves elsewhere", method)
		}
	}
	if paymentType := query.getElement(element, "PmtTpInf"); paymentType != nil {
		for _, field := range paymentType.children {
			if err := checkServiceName(field.name, field.text); err != nil {
				return err
			}
			for _, choice := range field.children {
				if err := checkServiceName(field.name+"/"+choice.name, choice.text); err != nil {
					return err
				}
			}
		}
	}
	return checkChildren(element, known)
}

// checkRouting returns the Payment.Restriction of a group header or a transaction that names a clearing system or
// channel. The network has no code of its own, so only the bank can tell which ones stand for it.
func (o Options) checkRouting(query *xmlQuery, element *xmlElement) error {
	return cmp.Or(
		o.checkClearingCodes("ClrSys", query.getElement(element, "SttlmInf", "ClrSys")),
		o.checkClearingCodes("ClrChanl", query.getElement(element, "PmtTpInf", "ClrChanl")),
	)
}

// checkClearingCodes checks the text of element, which may be nil, and of its descendants.
func (o Options) checkClearingCodes(name string, element *xmlElement) (restriction error) {
	if element == nil || o.IsReceived {
		return nil
	}
	isRouted := slices.ContainsFunc(o.ClearingSystems, func(code string) bool { return strings.EqualFold(code, element.text) })
	if element.text != "" && !isRouted {
		return fmt.Errorf("%s=%.40[2]q may settle in another clearing system; if your bank routes it only to this network, pass --clearing-system %.40[2]q",
			name, element.text)
	}
	for _, child := range element.children {
		restriction = cmp.Or(restriction, o.checkClearingCodes(name, child))
	}
	return restriction
}

func checkChildren(element *xmlElement, known []string) error {
	if known == nil {
		return nil
	}
	for _, child := range element.children {
		if !slices.Contains(known, child.name) {
			return fmt.Errorf("element %s/%.80s is not supported, and may decide whether, when or where to settle", element.name, child.name)
		}
		if err := checkChildren(child, knownChildren[child.name]); err != nil {
			return err
		}
	}
	return nil
}
