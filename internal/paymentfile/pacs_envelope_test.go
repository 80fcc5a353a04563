package paymentfile

import (
	"regexp"
	"strings"
	"testing"
)

const (
	reportRefusal    = "may mark a report"
	xsiDeclaration   = ` xmlns:xsi="` + schemaInstanceNamespace + `"`
	allianceEnvelope = `<DataPDU xmlns="urn:swift:saa:xsd:saa.2.0"><Revision>2.0.14</Revision><Header><Message><SenderReference>R1</SenderReference>
		<MessageIdentifier>pacs.008.001.08</MessageIdentifier><Format>MX</Format><Sender><DN>o=aaaadeff</DN><FullName><X1>AAAADEFFXXX</X1></FullName></Sender>
		<InterfaceInfo><MessageContext>Original</MessageContext></InterfaceInfo></Message></Header><Body><!--body--></Body></DataPDU>`
)

func TestUnknownEnvelopeElementNeedsOption(t *testing.T) {
	remedyPattern := regexp.MustCompile(`--envelope-element (\w+)`)
	for _, field := range []string{
		"<Type>R</Type>", "<Outcome>REJECTED</Outcome>", "<Status>NEW</Status>", "<Sts><Cd>RJCT</Cd></Sts>", `<Mode status="failed"/>`, "<Rejected/>",
		"<Error><Code>AM04</Code><Text>Insufficient funds</Text></Error>", "<BizSvc><Cd>TEST</Cd></BizSvc>", "<BizPrcgDt><Dt>2099-01-01</Dt></BizPrcgDt>",
		`<Message xsi:type="bank:Rejection"` + xsiDeclaration + "/>", `<Message xmlns="urn:bank:rejection"/>`, "<Message>rejected</Message>",
	} {
		for _, text := range []string{
			editPacs("<!--envelope-->", field), editPacs("<!--envelope-->", "<Header>"+field+"</Header>"),
			editPacs("<!--application-->", field), editPacs("<!--application-->", "<Fr><FIId>"+field+"</FIId></Fr>"),
		} {
			options := newOptions(t)
			err := findRefusal(text, options)
			requireError(t, err, reportRefusal)
			for _, match := range remedyPattern.FindAllStringSubmatch(err.Error(), -1) {
				options.EnvelopeElements = append(options.EnvelopeElements, match[1])
			}
			requireNoError(t, findRefusal(text, options))
		}
	}
}

func TestEnvelopeOptionAcceptsOnlyWhatItNames(t *testing.T) {
	options := newOptions(t)
	options.EnvelopeElements = []string{"Header", "Type=P", "Id", "TstInd"}
	addHeader := func(fields string) string { return editPacs("<!--envelope-->", "<Header>"+fields+"</Header>") }
	checkRefusals(t, options, map[string]string{
		addHeader("<Id>7</Id><Type>P</Type>"): "", addHeader("<Type>R</Type>"): `Type="R"`, addHeader("<Id>7</Id><Error/>"): "Error is not",
		addHeader("<TstInd>true</TstInd>"): "marks a test", addHeader(`<Id TstInd="true"/>`): "marks a test",
	})
}

func TestStandardEnvelopeNeedsDefinedValues(t *testing.T) {
	wrapMessage := func(replacements ...string) string {
		return strings.NewReplacer(append(replacements, "<!--body-->", envelopedPacs)...).Replace(allianceEnvelope)
	}
	const header = "<Fr><FIId><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></FIId></Fr>" +
		"<To><OrgId><Id><OrgId><Othr><Id>7</Id></Othr></OrgId></Id></OrgId></To>" +
		"<MsgDefIdr>pacs.008.001.08</MsgDefIdr><CreDt>2026-03-10T08:00:00Z</CreDt><Sgntr><Signature Id='1'/></Sgntr><Rltd><CpyDplct>COPY</CpyDplct></Rltd>"
	checkRefusals(t, newOptions(t), map[string]string{
		wrapMessage(): "", wrapMessage("Original", "Report"): reportRefusal, wrapMessage("pacs.008", "pacs.002"): reportRefusal,
		editPacs("<!--application-->", header): "", editPacs("<!--application-->", "<MsgDefIdr>pacs.004.001.09</MsgDefIdr>"): reportRefusal,
		editPacs("Envelope", "SCTIcfBlkCredTrf", "<!--envelope-->", "<FType>ICF</FType><TstCode>P</TstCode>"): "",
		editPacs("Envelope", "SCTIcfBlkCredTrf", "<!--envelope-->", "<FType>CVF</FType>"):                     reportRefusal,
		editPacs("Envelope", "SCTIcfBlkCredTrf", "<!--envelope-->", "<FileRjctRsn>R10</FileRjctRsn>"):         reportRefusal,
		editPacs("<Document", `<Document xsi:schemaLocation="a b" xsi:type="Document"`+xsiDeclaration):        "",
	})
}

func TestRefuseAttributesInEverySubtree(t *testing.T) {
	for attribute, expected := range map[string]string{
		`TstInd="true"`: "marks a test", `CpyDplct="COPY"`: "for information only", `BizSvc="test"`: "marks an advice or a test",
		`BizPrcgDt="2099-01-01"`: "BizPrcgDt", `Status="RJCT"`: reportRefusal, `s="R"`: reportRefusal, `TstInd="false" xmlns:status="urn:test"`: "",
	} {
		for name := range strings.FieldsSeq("Envelope BizMsgIdr FIToFICstmrCdtTrf GrpHdr CdtTrfTxInf PmtId") {
			checkRefusals(t, newOptions(t), map[string]string{editPacs("<"+name+">", "<"+name+" "+attribute+">"): expected})
		}
	}
}
