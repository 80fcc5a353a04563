package paymentfile

import (
	"regexp"
	"strings"
	"sync"
)

// envelopeSchema describes a known element outside the message. The zero value describes an empty element.
type envelopeSchema struct {
	children map[string]*envelopeSchema
	// valuePattern matches the element's text, if it may have any.
	valuePattern *regexp.Regexp
	// isContainer is set if the element may enclose the message, AppHdr and other containers.
	isContainer bool
	// isGeneric is set for a container whose name does not identify a standard, so that its namespace may give it a meaning.
	isGeneric bool
	// isOpaque is set if the content cannot describe this message: a signature, or the header of a related message.
	isOpaque bool
}

// addChildren gives each of the names, which spaces separate, the schema child.
func (s *envelopeSchema) addChildren(names string, child *envelopeSchema) *envelopeSchema {
	if s.children == nil {
		s.children = map[string]*envelopeSchema{}
	}
	for name := range strings.FieldsSeq(names) {
		s.children[name] = child
	}
	return s
}

func newValueSchema(expression string) *envelopeSchema {
	return &envelopeSchema{valuePattern: regexp.MustCompile(`^(?s:` + expression + `)$`)}
}

// newRecordSchema describes identifiers and addresses: the groups nest in any order, and the fields have any text.
func newRecordSchema(groupNames, fieldNames string) *envelopeSchema {
	record := &envelopeSchema{}
	return record.addChildren(groupNames, record).addChildren(fieldNames, newValueSchema(".*"))
}

// getRootSchema returns the schema whose children may be the root element, or a child of any container.
var getRootSchema = sync.OnceValue(func() *envelopeSchema {
	text, boolean := newValueSchema(".*"), newValueSchema("true|false|0|1")
	messageName := newValueSchema(`(?i:pacs\.00[89]\b.*)`)
	opaque := &envelopeSchema{isOpaque: true}
	newContainer := func() *envelopeSchema { return &envelopeSchema{isContainer: true} }

	party := newRecordSchema("OrgId PrvtId FIId FinInstnId BrnchId ClrSysMmbId ClrSysId Othr SchmeNm PstlAdr CtctDtls DtAndPlcOfBirth",
		`BICFI BIC AnyBIC LEI MmbId Cd Issr Nm CtryOfRes Dept SubDept StrtNm BldgNb BldgNm Flr PstBx Room PstCd TwnNm TwnLctnNm DstrctNm CtrySubDvsn Ctry
		AdrLine NmPrfx PhneNb MobNb FaxNb EmailAdr EmailPurp JobTitl Rspnsblty ChanlTp PrefrdMtd BirthDt PrvcOfBirth CityOfBirth CtryOfBirth`)
	party.addChildren("Type", newValueSchema("BIC|DN|NAME"))
	// These are groups in some types, and fields in others.
	party.addChildren("Id Prtry AdrTp SchmeNm", &envelopeSchema{children: party.children, valuePattern: text.valuePattern})
	// The last names of each line are those of SWIFT's header before head.001.
	applicationHeader := new(envelopeSchema).
		addChildren("CharSet BizMsgIdr CreDt Prty SvcName MsgRef CrDate", text).
		addChildren("MsgDefIdr MsgName", messageName).
		addChildren("Fr To From", party).
		addChildren("Sgntr Rltd Dup", opaque).
		addChildren("PssblDplct", boolean).
		addChildren("MktPrctc", newRecordSchema("", "Regy Id"))

	payloadDescription := newRecordSchema("PyldData PyldDtls ApplSpcfcs ApplSpcfcInf MnfstData", "PyldIdr CreDtAndTm SysUsr TtlNbOfDocs NbOfDocs").
		addChildren("PyldTp DocTp", newValueSchema(`(?i:(pacs\.00[89]|head\.00[13])\b.*|ISO ?20022)`)).
		addChildren("PssblDplctFlg", boolean).
		addChildren("Sgntr", opaque)

	allianceMessage := newRecordSchema("Sender Receiver FullName InterfaceInfo ProductInfo Product NetworkInfo SWIFTNetNetworkInfo",
		`SenderReference DN BIC12 X1 X2 X3 X4 FinancialInstitution BranchInformation CityName Location CountryCode UserReference MessageCreator
		ValidationLevel VendorName ProductName ProductVersion Priority Service Network SessionNr SeqNr RequestSubtype SWIFTRef SNLRef Reference SnFInputTime`).
		addChildren("MessageIdentifier RequestType", messageName).
		addChildren("Format", newValueSchema("MX|AnyXML|File")).
		addChildren("SubFormat", newValueSchema("Input|Output")).
		addChildren("MessageContext", newValueSchema("Original")).
		addChildren("MessageNature", newValueSchema("Financial")).
		addChildren("IsPossibleDuplicate IsNotificationRequested", boolean).
		addChildren("SecurityInfo", opaque)

	clearingFile := newContainer().
		addChildren("SndgInst RcvgInst FileRef SrvcId SrvcID FDtTm FileBusDt FileCycleNo RoutingInd NumCTBlk", text).
		addChildren("NumPCRBlk NumPRCBlk NumRFRBlk NumROIBlk NumSRBlk", newValueSchema("0+")).
		addChildren("FType", newValueSchema("ICF|SCF"))

	root := newContainer().
		addChildren("AppHdr", applicationHeader).
		addChildren("Document Doc Envelope Body Pyld Payload RequestPayload BizData BizMsg BusMsg BusinessMessage Message CreditTransfer File",
			&envelopeSchema{isContainer: true, isGeneric: true}).
		addChildren("Xchg", newContainer().addChildren("PyldDesc", payloadDescription)).
		addChildren("BizMsgEnvlp", newContainer().addChildren("Hdr", new(envelopeSchema).addChildren("AppHdr", applicationHeader))).
		addChildren("DataPDU", newContainer().
			addChildren("Revision", text).
			addChildren("LAU", opaque).
			addChildren("Header", new(envelopeSchema).addChildren("Message", allianceMessage))).
		addChildren("SCTIcfBlkCredTrf SCTScfBlkCredTrf BBkICFBlkCdtTrf BBkSCFBlkCdtTrf", clearingFile).
		addChildren("Signature Sgntr", opaque)
	for _, service := range []string{"FedwireFunds", "FedNow"} {
		container := newContainer().addChildren(service+"TechnicalHeader", &envelopeSchema{})
		for suffix := range strings.FieldsSeq(`Incoming IncomingMessage Outgoing OutgoingMessage
			CustomerCreditTransfer InstitutionCreditTransfer FinancialInstitutionCreditTransfer`) {
			root.addChildren(service+suffix, container)
		}
	}
	return root
})

// standardNamespacePattern matches the namespaces in which a generic container is known: none, ISO 20022, SWIFT and SOAP.
var standardNamespacePattern = regexp.MustCompile(`^($|urn:iso:std:iso:20022:|urn:swift:|http://schemas\.xmlsoap\.org/soap/|http://www\.w3\.org/2003/05/soap-)`)
