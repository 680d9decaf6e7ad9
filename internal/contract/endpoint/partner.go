package endpoint

// PartnerProtocol is the ALPN name of a connection between two sites' parents. Its number is the version of
// partner.proto and of what package crossing lets through. It has nothing to do with the stored format.
const (
	PartnerProtocols = "tutti-partner/"
	PartnerProtocol  = PartnerProtocols + "4"
	// PassageProtocol is that of a further connection between them, for one tunnel or visit.
	PassageProtocol = PartnerProtocol + "/passage"
)
