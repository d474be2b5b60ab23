package supply

import "strings"

// unitSpellings has the folded spellings of each unit, separated by slashes. The first is its key.
// Words that can mean different amounts, such as bag and sack, or ton and tonne, are different units.
const unitSpellings = "kg/kgs/kilo/kilos/kilogram/kilograms/kilogramme/kilogrammes/kilogramo/kilogramos/кг/كغ/كجم " +
	"g/gram/grams/gramme/grammes mg lb/lbs ton/tons " +
	"t/mt/tonne/tonnes/metricton/metrictons/metrictonne/metrictonnes/tonelada/toneladas/т/طن " +
	"l/lt/ltr/ltrs/litre/litres/liter/liters/litro/litros/л/لتر ml gal/gallon/gallons m/metre/metres/meter/meters m2 m3 " +
	"pcs/pc/piece/pieces/pièce/pièces/pieza/piezas/each/ea/шт unit/units bag/bags sack/sacks box/boxes carton/cartons " +
	"case/cases pack/packs packet/packets pallet/pallets bale/bales bundle/bundles bottle/bottles can/cans tin/tins " +
	"jerrycan/jerrycans drum/drums bucket/buckets roll/rolls sheet/sheets bar/bars kit/kits set/sets pair/pairs " +
	"dozen/dozens sachet/sachets tablet/tablets dose/doses vial/vials tube/tubes cup/cups " +
	"sac/sacs boîte/boîtes/boite/boites saco/sacos caja/cajas caixa/caixas usd eur"

var unitTable = WordTable{List: unitSpellings}

// FoldUnit returns the key that all listed spellings of a unit share, or FoldName(unit) if it is not listed.
func FoldUnit(unit string) (key string, isListed bool) {
	folded := FoldName(unit)
	offset := unitTable.FindEntry(folded)
	if offset < 0 {
		return folded, false
	}
	start := strings.LastIndexByte(unitSpellings[:offset], ' ') + 1
	end := start
	for end < len(unitSpellings) && unitSpellings[end] != ' ' && unitSpellings[end] != '/' {
		end++
	}
	return unitSpellings[start:end], true
}
