package main

import "strings"

// attributeWords title a column that describes the goods, their origin or the people involved, and so has no status.
// They are not in wordTable, which every job builds.
//
//nolint:misspell // These are not all English.
const attributeWords = " category subcategory cat type kind class classification group family subgroup sector subsector cluster section department dept division segment line range tag label " +
	"name title generic model make variant version style design edition series color colour flavor flavour variety species grade form formulation dosage dose strength " +
	"ingredient composition specification spec dimension length width height capacity gender sex age season temperature storage hazard allergen barcode upc ean abc " +
	"manufacturer maker producer distributor wholesaler seller shop company business provider agency ngo partner implementer sponsor funder funding fund grant budget account " +
	"project program programme activity campaign appeal operation response event disaster emergency incident mission purpose modality channel method mode payment " +
	"driver vehicle truck lorry plate registration carrier transporter transport courier boat vessel flight port origin sender shipper consignee receiver recipient beneficiary customer client " +
	"person staff officer clerk keeper volunteer employee worker operator user author agent coordinator leader lead head chief focal responsible custodian respondent interviewer collector " +
	"reporter supervisor signature initials team crew role position office branch hub base station hospital clinic pharmacy school church " +
	"address street city town ward zone area block parish subcounty woreda kebele payam lga upazila union tehsil barangay locality neighborhood neighbourhood community territory place " +
	"aisle bay floor building cabinet cupboard drawer slot level email mail url link website photo picture image file attachment device deviceid language sheet " +
	"medicine medication drug vaccine therapeutic therapy indication disease route prescription schedule formula salt molecule nutrient calorie diet meal ration menu recipe cuisine " +
	"crop seed fruit vegetable meat fuel fabric metal finish shape pattern feature attribute property component part accessory asset resource tool machine appliance collection catalog catalogue " +
	"book publisher genre subject topic theme keyword application industry market platform system software network license licence " +
	"who whom whose audit crisis geo meta urgency risk stockout documento referencia shift period quarter weekday cycle frequency interval duration term contract agreement tender ownership tier tax billing bank " +
	"entity institution ministry authority council committee association cooperative enterprise firm farm farmer factory plant mill importer exporter retailer merchant outlet buyer purchaser requester " +
	"patient doctor nurse pharmacist teacher student member guest resident technician engineer inspector auditor approver checker counter creator editor assignee holder handler dispatcher witness " +
	"destination nation nationality continent borough sub municipal locale landmark coordinate venue premise campus compound yard dock shed hall lane locker cage " +
	"categorie famille groupe secteur rubrique nom marque modele couleur forme fabricant partenaire bailleur projet chauffeur vehicule camion transporteur provenance origine " +
	"responsable magasinier equipe adresse ville quartier " +
	"categoria tipo clase classe grupo familia rubro setor nombre nome marca modelo cor forma fabricante laboratorio socio parceiro donante doador proyecto projeto programa " +
	"conductor motorista vehiculo veiculo placa origen origem responsavel encargado equipo ciudad cidade barrio bairro zona comunidad comunidade endereco " +
	"категория категорія тип вид група группа назва производитель виробник поставщик постачальник донор водитель водій ответственный відповідальний город місто адрес адреса " +
	"الفئة النوع نوع التصنيف الاسم اسم المورد الجهة المانح السائق المسؤول المدينة "

// hasUnknownTitle reports whether nothing in the title of c says what its cells are, so that they may be a status.
func (c *column) hasUnknownTitle() bool {
	const explainingWord = ignoredWord | statusWord | anySiteWord | areaWord | categoryWord | propertyWord | submissionWord | lineNumberWord | signatureWord | byWord
	_, name := cutGroup(c.title)
	return c.role == noRole && !c.isArea && !c.words.has(explainingWord) && !strings.HasPrefix(c.title, "_") && !c.hasAttributeHashtag && !hasAttributeWord(name)
}

func hasAttributeWord(text string) bool {
	for _, word := range splitTokens(text) {
		singular := strings.TrimSuffix(strings.ToLower(word), "s")
		if isListed(word, attributeWords) || isListed(singular, attributeWords) || isListed(strings.TrimSuffix(singular, "ie")+"y", attributeWords) {
			return true
		}
	}
	return false
}

// isCodeOrAddress matches a code such as "B08XK2" or "AB-000017", or an address such as "a@b.org".
func isCodeOrAddress(text string) bool {
	digitCount, numberCount, isInNumber, hasSeparator := 0, 0, false, false
	for index := range len(text) {
		isDigit := text[index]-'0' < 10
		if text[index] == ' ' {
			return false
		} else if isDigit {
			digitCount++
		} else if isInNumber {
			numberCount++
		}
		isInNumber, hasSeparator = isDigit, hasSeparator || text[index] == ':' || text[index] == '='
	}
	if isInNumber {
		numberCount++
	}
	return !hasSeparator && (numberCount > 1 || digitCount >= minSerialDigitCount) || strings.Contains(text, "@") || strings.HasPrefix(text, "http")
}
