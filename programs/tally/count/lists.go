package count

import (
	"strings"

	"golang.org/x/text/unicode/norm"

	"cepheid.example/ceres/internal/crew/supply"
)

// A list has whole titles, cells or words as foldWord returns them. An entry that is missing costs one question,
// and an entry with two meanings gives a wrong total, so add only what can mean nothing else.

// titleLists gives the meaning of a column's title. lookUpTitle also accepts "name" or a quantityWord beside it.
//
//nolint:misspell // These are not all English.
var titleLists = [...]struct {
	meaning meaning
	titles  string
}{
	{meaning{role: siteRole}, "site camp location warehouse depot facility evacuationcenter evacuationcentre distributionsite " +
		"lieu entrepot sitio lugar ubicacion almacen local armazem الموقع المخيم склад"},
	{meaning{role: itemRole}, "item items commodity product article description itemdescription produit designation " +
		"articulo producto artigo produto الصنف товар наименование наименування"},
	{meaning{role: unitRole}, "unit units uom um unitofmeasure unitofmeasurement unitofissue qtyunit quantityunit " +
		"unite unidad unidaddemedida unidade الوحدة единица одиниця одиницявиміру"},
	{meaning{role: quantityRole}, quantityWords},
	{meaning{role: quantityRole, kind: stockKind}, "stock stockonhand onhand have instock instore available stocklevel " +
		"currentstock closing closingstock closingbalance disponible existencias estoque المخزون"},
	{meaning{role: quantityRole, kind: balanceKind}, "balance finalbalance remaining solde saldo الرصيد остаток залишок"},
	{meaning{role: quantityRole, kind: receivedKind}, "received delivered in recu recue livree recibido recibida recebido recebida"},
	{meaning{role: quantityRole, kind: openingKind}, "opening openingbalance openingstock"},
	{meaning{role: quantityRole, kind: outflowKind}, "issued out distributed losses"},
	{meaning{role: otherChoiceRole}, "itemother unitother siteother specifyother"},
	{meaning{role: areaRole, check: nameCheck}, areaTitleList + " admin1 admin2 admin3 sitecode pcode"},
	{meaning{role: lotRole, check: codeCheck}, "batch batchno batchnumber lot lotno lotnumber lote itemcode productcode sku"},
	{meaning{role: lotRole, check: nameCheck}, "shelf bin binlocation supplier donor organization organisation organizacion brand marque jobid fournisseur proveedor"},
	{meaning{role: referenceRole, check: codeCheck}, "waybill waybillno waybillnumber wbno deliverynote deliverynoteno bondelivraison"},
	{meaning{role: referenceRole, kind: receivedKind, check: codeCheck}, "grn grnno receiptno"},
	{meaning{role: dateRole}, "date countdate datecounted observationdate datedobservation fechadeobservacion tarehe fecha data التاريخ дата"},
	{meaning{role: dateRole, kind: receivedKind}, "datereceived deliverydate datedelivered"},
	{meaning{role: timeRole}, "start end today timestamp submissiontime submissiondate"},
	{meaning{role: expiryRole}, "expiry expirydate expirationdate expdate bestbefore useby datedeperemption " +
		"fechadevencimiento validade"},
	{meaning{role: statusRole}, "status condition validationstatus statut etat situacion الحالة статус"},
	{meaning{role: noteRole}, "note notes remark remarks comment comments observations remarques commentaires notas " +
		"observaciones observacoes ملاحظات примечание примітка"},
	{meaning{role: submissionRole}, "uuid instanceid metainstanceid"},
	{meaning{role: ignoredRole, check: nameCheck}, "username deviceid other2 other3 other4 other5 driver enumerator enqueteur " +
		"enteredby recordedby incharge"},
	{meaning{role: ignoredRole, check: codeCheck}, "truckno vehicleno vehicleref platenumber gridref projectref projectcode fundingref"},
	{meaning{role: ignoredRole, kind: targetKind, check: numberCheck}, "target targetstock needed quantityneeded qtyneeded " +
		"reorderlevel minimumstock minstock qtytoorder quantitytoorder"},
	{meaning{role: ignoredRole, check: numberCheck}, "other no sn slno srno line price unitprice unitcost priceunit costitem totalprice totalcost " +
		"daystoexpiry leadtime familycount latitude longitude"},
	{meaning{role: ignoredRole, check: categoryCheck}, "category type sector cluster"},
}

const areaTitleList = "district region province county country governorate municipality distrito provincia"

// formTitles are the metadata columns of a KoboToolbox export, as it writes them.
const formTitles = " _id _index _parent_index _parent_table_name _status _submitted_by _tags __version__ meta/rootUuid "

// hashtagLists gives the meaning of an HXL hashtag with its attributes, apart from +name and those of a language or a vocabulary.
var hashtagLists = [...]struct {
	meaning  meaning
	hashtags string
}{
	{meaning{role: siteRole}, "loc loc+site loc+camp loc+warehouse"},
	{meaning{role: itemRole}, "item"},
	{meaning{role: unitRole}, "item+unit"},
	{meaning{role: quantityRole}, "item+quantity item+qty item+num"},
	{meaning{role: quantityRole, kind: stockKind}, "item+stock item+quantity+stock"},
	{meaning{role: quantityRole, kind: receivedKind}, "item+received item+quantity+received"},
	{meaning{role: areaRole}, "loc+code country country+code region adm1 adm2 adm3 adm4 adm1+code adm2+code adm3+code adm4+code"},
	{meaning{role: lotRole}, "item+code org org+code org+funder org+impl"},
	{meaning{role: dateRole}, "date date+reported"},
	{meaning{role: expiryRole}, "date+expiry"},
	{meaning{role: statusRole}, "status"},
	{meaning{role: noteRole}, "description meta+notes meta+comment"},
	{meaning{role: ignoredRole}, "item+type loc+type sector subsector geo+lat geo+lon contact contact+phone contact+email " +
		"meta+id meta+url affected population inneed targeted reached value+usd"},
}

//nolint:misspell // These are not all English.
const quantityWords = "quantity qty quantite qte cantidad quantidade qtd الكمية количество кількість"

//nolint:misspell // These are not all English.
var (
	// blankCells say that a cell has no value.
	blankCells = newWordSet("na none nil")
	zeroCells  = newWordSet("nil none zero neant cero")
	dittoCells = newWordSet("ditto do dito idem same sameasabove asabove")
	// otherCells are a form's choice whose text is in another column.
	otherCells = newWordSet("other others autre autres otro otros outro outros")
	// usableStatuses and harmlessNotes let a row count. receivedStatuses do so in a sheet of deliveries.
	usableStatuses   = newWordSet("ok good goodcondition ingoodcondition usable instock available approved validationstatusapproved")
	receivedStatuses = newWordSet("received delivered arrived")
	harmlessNotes    = newWordSet("ok good goodcondition checked counted verified dry nochange low lowstock runninglow moreneeded notdamaged")
	categories       = newWordSet("food fooditems nonfooditems nfi nfis hygiene wash sanitation shelter health medical " +
		"medicines nutrition education protection logistics grains cereals pulses clothing bedding household tools equipment fuel water")
	// labels precede a name or a date, in a title or below the rows.
	labels = newWordSet("date countdate reportdate source exported signature signed name storekeeper supervisor " +
		"countedby preparedby checkedby verifiedby approvedby receivedby signedby firma fecha assinatura")
	// headingWords make up a title or a worksheet's name that only says what the sheet is.
	headingWords = newWordSet("stock stocks count inventory supply supplies delivery deliveries received report sheet list " +
		"log register card daily weekly monthly data table details values date as of on at for and hand camp site warehouse " +
		"item items quantity sep csv st nd rd th feuil feuille hoja planilha лист аркуш inventaire inventario")
	totalWords = newWordSet("total totals subtotal subtotals grandtotal tot sum σ totaux totale totales totais " +
		"المجموع الاجمالي итого всего разом всього 合计 总计 合計 कुल মোট")
	// totalFillers may accompany a totalWord in the label of a total row. "all" is a label beside one of the others.
	totalFillers = newWordSet("grand sub general geral all both camps sites locations items")
	// areaTitles may label a total in the column of sites.
	areaTitles = newWordSet(areaTitleList)
	// partWords start an item that is a part of the row above.
	partWords = newWordSet("including incl dont")
	// sumWords may label a total, and may start a name. They only raise a question.
	sumWords = newWordSet("all both whole entire overall average aggregate combined consolidated soma suma somme jumla")
	// siteWords make a name that of one site, unless its quantities are very near a sum of other sites.
	siteWords = newWordSet("camp school clinic hospital church mosque temple stadium market village warehouse depot store shelter " +
		"center centre post port airport bridge north south east west upper lower ecole eglise escuela iglesia escola igreja")
	// warningWords raise a question where any other word passes as a name: of a site, an area or a lot.
	warningWords = newWordSet("expired damage damaged spoiled spoilt rotten wet broken destroyed lost loss losses missing stolen " +
		"unusable flooded mouldy moldy infested contaminated quarantine discarded reserved allocated promised pledged awaiting route not write " +
		"cancelled canceled rejected duplicate transit pipeline incoming expected pending planned ordered order orders " +
		"need needs needed required request requests requested gap gaps shortage distributed distribution issued dispatched " +
		"dispatch sent thousands millions perime perimes besoin besoins vencido vencidos danado solicitado")
)

type wordSet struct{ table supply.WordTable }

func newWordSet(list string) *wordSet { return &wordSet{supply.WordTable{List: list}} }

// hasCell reports whether the whole of text is listed.
//
//go:noinline
func (s *wordSet) hasCell(text string) bool {
	switch {
	case text == "" || text[0]-'0' <= 9 || len(text) > maxCellSize || text[len(text)-1] == '?': // no entry starts with a digit
		return false
	case supply.AreLetters(text):
		return s.table.FindEntry(text) >= 0
	case supply.IsASCII(text): // the key is on the stack, because this runs for most cells that are not numbers
		return s.table.FindEntry(string(supply.AppendFoldedName(make([]byte, 0, 32), text))) >= 0
	}
	return s.table.FindEntry(foldWord(text)) >= 0
}

// hasWordOf reports whether any word of text is listed.
func (s *wordSet) hasWordOf(text string) bool {
	for word, remainingText := supply.CutWord(text); word != ""; word, remainingText = supply.CutWord(remainingText) {
		if len(word) > 1 && s.hasCell(word) {
			return true
		}
	}
	return false
}

// foldWord is supply.FoldName without accents.
func foldWord(text string) string {
	folded := supply.FoldName(text)
	if supply.IsASCII(folded) {
		return folded
	}
	return strings.Map(func(character rune) rune {
		if character >= 0x300 && character <= 0x36f || character >= 0x64b &&
			character <= 0x65f { // other scripts write vowels as marks
			return -1
		}
		return character
	}, norm.NFD.String(folded))
}

//go:noinline
func splitWords(text string) (words []string) {
	for word, remainingText := supply.CutWord(text); word != ""; word, remainingText = supply.CutWord(remainingText) {
		words = append(words, word)
	}
	return words
}

// isBlank reports whether a cell is empty or says so.
//
//go:noinline
func isBlank(text string) bool {
	return text == "" || text == "-" || text == "--" || text == "–" || text == "—" ||
		len(text) <= len("none.") && text[0]|0x20 == 'n' && blankCells.hasCell(text)
}

// findUnit returns the one word of text that is a listed unit, or "".
func findUnit(text string) (unit string) {
	for _, word := range splitWords(text) {
		if key, isUnit := supply.FoldUnit(word); isUnit && key != "unit" && key != "sheet" {
			if unit != "" {
				return ""
			}
			unit = word
		}
	}
	return unit
}
