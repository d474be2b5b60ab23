package main

import (
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"cepheid.example/ceres/internal/supply"
)

// wordKind is a set of the meanings that a word has in a title or a cell.
type wordKind uint32

const (
	siteWord      wordKind = 1 << iota
	otherSiteWord          // names the site if no title has a siteWord
	itemWord
	otherItemWord // names the item if no title has an itemWord
	quantityWord
	countWord
	amountWord // a quantity or money
	stateWord  // says which quantity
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
	inflowWord
	outflowWord
	plannedWord
	cancelledWord
	unknownWord
)

// wordKinds has English, French, Spanish and Portuguese words, and the main
// Arabic, Russian and Ukrainian ones, in lower case and without accents.
//
//nolint:misspell // These are not all English.
var wordKinds = indexWords([]wordList{
	{siteWord, "site sites location camp lieu emplacement sitio ubicacion lugar campamento acampamento الموقع موقع المخيم место місце лагерь табір"},
	{otherSiteWord, "loc warehouse depot facility settlement village place entrepot localite almacen bodega albergue localidad local armazem abrigo localidade المستودع склад"},
	{itemWord, "item items supply product article produit articulo producto artigo produto الصنف صنف المادة товар наименование наименування"},
	{otherItemWord, "description commodity supplies material goods sku designation descripcion insumo descricao"},
	{quantityWord, "quantity quantities qty qnty many much quantite quantites qte cantidad cant quantidade qtd qtde الكمية كمية количество кількість"},
	{countWord, "count"},
	{amountWord, "amount"},
	{stateWord, "in out received delivered distributed issued dispatched counted available remaining stock balance hand opening closing requested ordered needed damaged " +
		"recue recues livree distribuee disponible recibida entregada distribuida existencias recebida entregue estoque"},
	{weightWord, "weight volume poids peso"},
	{unitWord, "unit units uom um measure measurement unite unites mesure unidad unidades medida unidade einheit satuan birim 单位 الوحدة وحدة единица одиниця"},
	{measureWord, "kg kgs kilo kilos kilogram kilograms kilogramme kilogrammes kilogramos g gram grams mg t mt metric ton tons tonne tonnes tonelada toneladas lb lbs oz " +
		"l lt ltr ltrs litre litres liter liters litro litros ml gal gallon gallons cm m2 m3 metre metres meter meters кг л т كغ كجم لتر طن"},
	{packagingWord, "pc pcs piece pieces each ea bag bags sack sacks box boxes carton cartons case cases pack packs packet packets pallet pallets bale bales bottle bottles " +
		"can cans tin tins jerrycan jerrycans drum drums roll rolls kit kits set sets pair pairs dozen sachet sachets tablets doses " +
		"sac sacs boite boites saco sacos caja cajas caixa caixas piezas шт"},
	{scaleWord, "thousands millions hundreds milliers milhares 000s x1000"},
	{packSizeWord, "per multiplier size packing packaging par conditionnement por presentacion embalagem"},
	{moneyWord, "price prices cost costs value paid budget usd eur gbp chf $ € £ prix cout montant valeur precio costo importe valor preco custo"},
	{currencyWord, "currency currencies ccy devise monnaie moneda divisa moeda валюта العملة"},
	{areaWord, "district region province state county governorate prefecture municipality oblast country adm0 adm1 adm2 adm3 admin admin0 admin1 admin2 admin3 " +
		"departement commune pays distrito provincia departamento municipio estado pais regiao المحافظة محافظة область район"},
	{codeWord, "id code pcode no nr num number index ref sn codigo numero"},
	{unrelatedWord, "date day week month year time by admin administrative reporting business org organisation organization household hh family " +
		"phone lat latitude lon longitude manager supplier vendor donor brand fournisseur proveedor fornecedor"},
	{neutralWord, "name names of the a is are was were what which how for at on total current relief distribution delivery issue " +
		"nom de du des d la le les en nombre del el nome do da em اسم القياس измерения виміру"},
	{totalWord, "total totals subtotal subtotals sum summary tot ttl σ totaal gesamtsumme totaux totale totales totais somme suma soma summe gesamt zwischensumme jumla jumlah toplam " +
		"المجموع الاجمالي مجموع اجمالي итого всего разом всього 合计 小计 总计 合計 小計 कुल जम्मा মোট"},
	{placeNameWord, "somme suma soma jumla"},
	{allWord, "all both average overall combined tous toutes todos todas"},
	{labelFillerWord, "grand sub sous general geral running cumulative daily weekly monthly camps locations products los las"},
	{dittoWord, "ditto idem same same_as_above as_above \" '' ” “ 〃 ,,"},
	{inflowWord, "in inbound incoming received delivered receipt entree entrada"},
	{outflowWord, "out outbound outgoing issued issue distributed dispatched sortie salida saida"},
	{plannedWord, "planned requested ordered pledged pending needed"},
	{cancelledWord, "cancelled canceled rejected void annule anulado cancelado validation_status_not_approved not_approved"},
})

type wordList struct {
	kind  wordKind
	words string
}

func indexWords(lists []wordList) map[string]wordKind {
	kinds := make(map[string]wordKind, 600)
	for _, list := range lists {
		for word := range strings.SplitSeq(list.words, " ") {
			kinds[word] |= list.kind
		}
	}
	return kinds
}

func (k wordKind) has(kinds wordKind) bool { return k&kinds != 0 }

// maxWordSize is the size of the longest word in wordKinds, with room for accents.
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
	for index, character := range key {
		if character >= 'A' && character <= 'Z' {
			key[index] += 'a' - 'A'
		} else if character == ' ' {
			key[index] = '_'
		}
	}
	if kind := wordKinds[string(key)]; kind != 0 {
		return kind
	}
	return unknownWord
}

func removeAccents(text string) string {
	return strings.Map(func(r rune) rune {
		if r >= 0x300 && r <= 0x36f || r >= 0x64b && r <= 0x65f { // other scripts write vowels as marks
			return -1
		}
		return r
	}, norm.NFD.String(text))
}

// splitWords splits at spaces, punctuation and the capitals of camel case. A symbol such as $ or % is a word.
func splitWords(text string) (words []string) {
	start, previous := -1, ' '
	for index, character := range text + " " {
		isInWord := unicode.IsLetter(character) || unicode.IsNumber(character) || unicode.IsMark(character)
		isCapital := unicode.IsUpper(character) && unicode.IsLower(previous) && index-start > 2 // not the M of UoM
		if start >= 0 && (!isInWord || isCapital) {
			words, start = append(words, text[start:index]), -1
		}
		if isInWord && start < 0 {
			start = index
		} else if character == '%' || unicode.Is(unicode.Sc, character) {
			words = append(words, string(character))
		}
		previous = character
	}
	return words
}
