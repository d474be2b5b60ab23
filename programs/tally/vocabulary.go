package main

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"cepheid.example/ceres/internal/crew/supply"
)

// wordKind is a set of the meanings that a word has in a title or a cell.
type wordKind uint64

const (
	siteWord       wordKind = 1 << iota
	otherSiteWord           // names the site if no title has a siteWord
	locationWord            // a siteWord that can also mean a shelf
	settlementWord          // an otherSiteWord that can contain sites
	itemWord
	otherItemWord // names the item if no title has an itemWord
	quantityWord
	countWord
	amountWord // a quantity or money
	weightWord
	unitWord
	measureWord   // a unit of mass, volume or length
	packagingWord // any other unit
	scaleWord
	packSizeWord
	moneyWord
	currencyWord
	areaWord // an administrative area, which tells apart sites with one name
	codeWord
	unrelatedWord // makes a title name something other than a site, item or unit
	neutralWord
	totalWord
	placeNameWord // a totalWord that is also the name of a town or district
	allWord
	labelFillerWord // may accompany a totalWord or an allWord
	dittoWord
	stockWord
	closingWord
	remainderWord
	openingWord
	inflowWord
	outflowWord
	needWord
	transitWord
	lossWord
	cancelledWord
	thresholdWord // a level to compare the stock with
	targetWord    // a thresholdWord of which a balance may remain
	conditionWord // an areaWord that can also title a status
	statusWord    // titles a column in which every value must be understood
	restockWord   // makes a needWord refer to other goods than the row's
	usableWord
	yesWord
	noWord
	zeroWord
	remarkWord
	propertyWord // titles a column of yes and no that excludes no row
	ignoredWord
	dateWord
	expiryWord
	personWord
	submissionWord
	lotWord
	identifierWord // a lotWord whose value identifies one consignment
	batchWord      // an identifierWord whose goods can arrive in several deliveries
	lineNumberWord
	categoryWord
	categoryFillerWord
	signedWord
	byWord
	signatureWord
	unknownWord

	plannedWord = needWord | transitWord
	// stateWord says which quantity a title means.
	stateWord = onHandWord | openingWord | inflowWord | outflowWord | plannedWord | lossWord
)

// wordLists has English, French, Spanish and Portuguese words, and the main
// Arabic, Russian and Ukrainian ones, in lower case and without accents.
//
//nolint:misspell // These are not all English.
var wordLists = [...]struct {
	kind  wordKind
	words string
}{
	{siteWord, "site sites location camp lieu emplacement sitio ubicacion lugar campamento acampamento الموقع موقع المخيم место місце лагерь табір"},
	{otherSiteWord, "loc warehouse depot facility settlement village place center centre evacuation point centro entrepot localite almacen bodega albergue localidad local armazem abrigo localidade المستودع склад"},
	{locationWord, "location lieu emplacement ubicacion lugar место місце"},
	{settlementWord, "settlement village localite localidad localidade"},
	{itemWord, "item items supply product article produit articulo producto artigo produto الصنف صنف المادة товар наименование наименування"},
	{otherItemWord, "description commodity supplies material goods sku designation descripcion insumo descricao"},
	{quantityWord, "quantity quantities qty qnty many much quantite quantites qte cantidad cant quantidade qtd qtde الكمية كمية количество кількість"},
	{countWord, "count"},
	{amountWord, "amount"},
	{weightWord, "weight volume poids peso"},
	{unitWord, "unit units uom um measure measurement unite unites mesure unidad unidades medida unidade einheit satuan birim 单位 الوحدة وحدة единица одиниця"},
	{measureWord, "kg kgs kilo kilos kilogram kilograms kilogramme kilogrammes kilogramos g gram grams mg t mt metric ton tons tonne tonnes tonelada toneladas lb lbs oz " +
		"l lt ltr ltrs litre litres liter liters litro litros ml gal gallon gallons cm m2 m3 metre metres meter meters кг л т كغ كجم لتر طن"},
	{packagingWord, "pc pcs piece pieces each ea bag bags sack sacks box boxes carton cartons case cases pack packs packet packets pallet pallets bale bales bottle bottles " +
		"can cans tin tins jerrycan jerrycans drum drums roll rolls kit kits set sets pair pairs dozen sachet sachets tablets doses " +
		"sac sacs boite boites saco sacos caja cajas caixa caixas piezas шт"},
	{scaleWord, "thousands millions hundreds milliers milhares 000s x1000 thousand million lakh lakhs crore"},
	{packSizeWord, "per multiplier size packing packaging par conditionnement por presentacion embalagem"},
	{moneyWord, "price prices cost costs value paid budget usd eur gbp chf $ € £ prix cout montant valeur precio costo importe valor preco custo"},
	{currencyWord, "currency currencies ccy devise monnaie moneda divisa moeda валюта العملة"},
	{areaWord, "district region province state county governorate prefecture municipality oblast country adm0 adm1 adm2 adm3 admin admin0 admin1 admin2 admin3 " +
		"departement commune pays distrito provincia departamento municipio estado pais regiao المحافظة محافظة область район"},
	{codeWord, "id code pcode no nr num number index ref sn codigo numero"},
	{unrelatedWord, "admin administrative business household households hh family families phone lat latitude lon longitude long lng altitude gps mobile tel contact beneficiaries people persons population"},
	{neutralWord, "name names of the a is are was were what which how for at on in total current currently level yet relief distribution delivery issue " +
		"nom de du des d la le les en nombre del el nome do da em اسم القياس измерения виміру"},
	{totalWord, "total totals subtotal subtotals sum summary tot ttl σ totaal gesamtsumme totaux totale totales totais somme suma soma summe gesamt zwischensumme jumla jumlah toplam " +
		"المجموع الاجمالي مجموع اجمالي итого всего разом всього 合计 小计 总计 合計 小計 कुल जम्मा মোট"},
	{placeNameWord, "somme suma soma jumla"},
	{allWord, "all whole entire both average overall combined consolidated aggregate tous toutes todos todas"},
	{labelFillerWord, "grand sub sous general geral running cumulative daily weekly monthly camps locations products los las"},
	{dittoWord, "ditto do dito idem same same_as_above as_above \" '' ” “ 〃 ,,"},
	{stockWord, "stock stocks instock in_stock on_hand hand onhand soh inventory available counted have physical actual usable disponible disponibles existencia existencias estoque المخزون наличии наявності"},
	{closingWord, "closing ending final"},
	{remainderWord, "balance bal remaining left solde restant restante saldo الرصيد остаток залишок"},
	{openingWord, "opening beginning initial previous brought carried forward inicial anterior"},
	{inflowWord, "inbound received recd delivered delivery receipt receipts arrived entree entrees recu recus recue recues livre livree entrada entradas recibido recibida entregada recebido recebida entregue " +
		"الوارد приход получено отримано"},
	{outflowWord, "out outbound outgoing issued issue issues distributed distribution dispatched despatched sent shipped given consumed consumption used transferred returned loaned lent sold " +
		"sortie sorties distribue distribues distribuee salida salidas distribuido distribuida enviado saida saidas موزع الموزعة расход выдано видано"},
	{needWord, "need needs needed require required requirement requirements request requests requested requisition demand gap shortage shortfall deficit wishlist wanted shopping " +
		"buy send procure procurement lack lacking wish shortages gaps proposed mahitaji kebutuhan bedarf " +
		"besoin besoins demande demandee necesidad necesidades necesario necesaria solicitado solicitada necessario necessaria مطلوب المطلوبة потребность потреба"},
	{transitWord, "transit intransit route enroute way pipeline incoming arriving coming eta expected awaiting awaited plan planned forecast projected ordered order backorder backordered " +
		"due will tomorrow hold pledged promised pending outstanding undelivered reserved allocated allocation committed earmarked commande commandee attendu prevu prevue transito pedido pendiente previsto пути дорозі"},
	{lossWord, "expired damaged damage dmg spoiled spoilt rotten mouldy moldy infested contaminated broken destroyed disposed lost loss losses missing stolen looted unusable unfit unavailable " +
		"flooded washed soaked ruined burnt burned eaten discarded condemned writeoff " +
		"bad quarantine quarantined recalled perime perimes perimee perimees endommage endommagee avarie perdu pertes vencido vencidos vencida caducado danado danificado perdido " +
		"تالف منتهي просрочено прострочено"},
	{cancelledWord, "cancelled canceled rejected void deleted delete removed duplicate duplicated ignore exclude excluded superseded obsolete mistake annule annulee doublon anulado cancelado duplicado"},
	{thresholdWord, "min minimum max maximum reorder safety buffer target threshold seuil minimo"},
	{targetWord, "target"},
	{conditionWord, "state estado"},
	{restockWord, "more restock restocking resupply replenish replenishment"},
	{statusWord, "status condition quality availability disposition movement transaction direction statut etat condicion situacion situacao الحالة статус состояние стан"},
	{usableWord, "in ok okay very good excellent working fine fair new intact sealed dry serviceable functional ready stored store storage low critical sufficient adequate enough normal surplus full " +
		"approved validation verified checked confirmed complete completed submitted via web bon bonne neuf bueno buen nuevo bom novo جيد متوفر"},
	{yesWord, "yes y true x ✓ ✔ oui si sim نعم да так"},
	{noWord, "no n not none never false non pas nao لا غير не нет ні"},
	{zeroWord, "nil none zero out_of_stock neant aucun cero ninguno nenhum"},
	{remarkWord, "note notes remark remarks obs info problem problems comment comments observation observations remarque remarques commentaire commentaires notas observaciones observacoes " +
		"feedback nota observacion observacao comentario comentarios ملاحظات примечание примітка"},
	{propertyWord, "urgent priority cold fragile perishable"},
	{ignoredWord, "other"},
	{dateWord, "date day week month year time timestamp today jour fecha dia التاريخ дата"},
	{expiryWord, "expiry expiration expires exp bbd peremption vencimiento caducidad validade"},
	{personWord, "by manager enumerator storekeeper username reporting"},
	{submissionWord, "uuid submission version round"},
	{lotWord, "bin shelf rack stack store room tent container owner org organisation organization source supplier vendor donor brand job fournisseur proveedor fornecedor"},
	{identifierWord, "batch lot lote waybill grn invoice ref reference consignment shipment"},
	{batchWord, "batch lot lote"},
	{lineNumberWord, "s n sl sr serial line row"},
	{categoryWord, "food foods nfi nfis hygiene wash sanitation shelter health medical medicines drugs nutrition education protection logistics clothing bedding kitchen household tools equipment cereals " +
		"vivres abris sante alimentos higiene salud"},
	{categoryFillerWord, "and non dry water other et y e"},
	{signedWord, "counted prepared checked verified approved signed received issued compiled reported submitted reviewed authorized authorised etabli prepare verifie elaborado preparado revisado"},
	{byWord, "by par por"},
	{signatureWord, "signature signed sign storekeeper supervisor name date stamp firma fecha assinatura التوقيع подпись підпис"},
}

// wordTable is an open-addressed hash table with an entry for each word of each
// list. Every job builds it, so it is small and needs no allocation or comparison.
var wordTable [4096]wordEntry

// wordEntry is a substring of wordLists. Its size is 0 if the entry is empty.
type wordEntry struct {
	offset          uint16
	size, listIndex uint8
}

// labelWordSizes has, for each first byte, a bit for the size of each word of a totalLabel, and dittoWordSizes of each dittoWord.
var labelWordSizes, dittoWordSizes [256]uint64

func init() {
	for listIndex, list := range &wordLists {
		start, hash := 0, uint(0)
		for end := range len(list.words) + 1 {
			if end < len(list.words) && list.words[end] != ' ' {
				hash = extendWordHash(hash, list.words[end])
				continue
			}
			for getWordEntry(hash).size != 0 {
				hash++
			}
			*getWordEntry(hash) = wordEntry{uint16(start), uint8(end - start), uint8(listIndex)}
			if list.kind.has(totalWord | allWord) {
				labelWordSizes[list.words[start]] |= 1 << (end - start)
			} else if list.kind == dittoWord {
				dittoWordSizes[list.words[start]] |= 1 << (end - start)
			}
			start, hash = end+1, 0
		}
	}
}

func extendWordHash(hash uint, character byte) uint { return (hash + uint(character)) * 613 }
func getWordEntry(hash uint) *wordEntry             { return &wordTable[hash%uint(len(wordTable))] }

func (k wordKind) has(kinds wordKind) bool { return k&kinds != 0 }

// maxWordSize is the size of the longest word in wordLists, with room for accents.
const maxWordSize = 32

// cachedWordKinds has recent words that are not ASCII, which are slow to normalize.
var cachedWordKinds = map[string]wordKind{}

const maxCachedWordCount = 1024

// getWordKind returns the meanings of a word or a whole cell, in which a space equals an underscore.
func getWordKind(word string) wordKind {
	if len(word) > maxWordSize {
		return unknownWord
	}
	if supply.IsASCII(word) {
		return lookUpWord(word)
	}
	kind, isCached := cachedWordKinds[word]
	if !isCached {
		if len(cachedWordKinds) == maxCachedWordCount {
			clear(cachedWordKinds)
		}
		kind = lookUpWord(removeAccents(supply.FoldText(word)))
		cachedWordKinds[strings.Clone(word)] = kind
	}
	return kind
}

func lookUpWord(word string) wordKind {
	// This runs for most cells of a sheet, and a key on the stack needs no allocation.
	key := append(make([]byte, 0, maxWordSize), strings.TrimRight(word, ".:")...)
	hash := uint(0)
	for index, character := range key {
		if character >= 'A' && character <= 'Z' {
			key[index] += 'a' - 'A'
		} else if character == ' ' {
			key[index] = '_'
		}
		hash = extendWordHash(hash, key[index])
	}
	var kinds wordKind
	for ; getWordEntry(hash).size != 0; hash++ {
		entry := getWordEntry(hash)
		if list := &wordLists[entry.listIndex]; list.words[entry.offset:][:entry.size] == string(key) {
			kinds |= list.kind
		}
	}
	if kinds == 0 {
		return unknownWord
	}
	return kinds
}

// isListed reports whether word is in list, which has lower-case words with a space on each side.
//
//go:noinline
func isListed(word, list string) bool {
	return strings.Contains(list, " "+removeAccents(strings.ToLower(word))+" ")
}

func hasListedWord(text, list string) bool {
	for _, word := range splitTokens(text) {
		if isListed(word, list) {
			return true
		}
	}
	return false
}

func removeAccents(text string) string {
	if supply.IsASCII(text) {
		return text
	}
	return strings.Map(func(r rune) rune {
		if r >= 0x300 && r <= 0x36f || r >= 0x64b && r <= 0x65f { // other scripts write vowels as marks
			return -1
		}
		return r
	}, norm.NFD.String(text))
}

func splitWords(text string) (words []string) {
	for word, remainingText := cutWord(text); word != ""; word, remainingText = cutWord(remainingText) {
		words = append(words, word)
	}
	return words
}

// cutWord returns the first word, or "". Words end at spaces, punctuation and
// the capitals of camel case. A symbol such as $ or % is a word.
func cutWord(text string) (word, remainingText string) {
	start, isAfterLower := -1, false
	for index, character := range text {
		isLower, isUpper := character >= 'a' && character <= 'z', character >= 'A' && character <= 'Z'
		isInWord, isSymbol := isLower || isUpper || character >= '0' && character <= '9', character == '%' || character == '$'
		if character > unicode.MaxASCII {
			isLower, isUpper = unicode.IsLower(character), unicode.IsUpper(character)
			isInWord, isSymbol = unicode.IsLetter(character) || unicode.IsNumber(character) || unicode.IsMark(character), unicode.Is(unicode.Sc, character)
		}
		switch {
		case start >= 0 && (!isInWord || isUpper && isAfterLower && index-start > 2): // not the M of UoM
			return text[start:index], text[index:]
		case isSymbol:
			end := index + utf8.RuneLen(character)
			return text[index:end], text[end:]
		case isInWord && start < 0:
			start = index
		}
		isAfterLower = isLower
	}
	if start < 0 {
		return "", ""
	}
	return text[start:], ""
}
