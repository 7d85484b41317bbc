package report

import (
	"fmt"
	"math"
	"strconv"

	"github.com/dustin/go-humanize"
	"golang.org/x/text/language"
	"golang.org/x/text/message"
)

// Money writes amounts of one currency.
type Money string

func (m Money) sign(amount float64) string {
	symbol, known := map[Money]string{"USD": "$", "EUR": "€", "GBP": "£"}[m]
	if !known {
		symbol = string(m) + " "
	}
	if math.Round(amount) < 0 {
		return "−" + symbol
	}
	return symbol
}

// Exact writes whole units: $1,234,567.
func (m Money) Exact(amount float64) string {
	return m.sign(amount) + humanize.Commaf(math.Round(math.Abs(amount)))
}

// Short writes three digits: $1.23M.
func (m Money) Short(amount float64) string {
	size, _ := strconv.ParseFloat(fmt.Sprintf("%.3g", math.Abs(amount)), 64)
	suffixes := []string{"", "k", "M", "B", "T"}
	for size >= 1000 && len(suffixes) > 1 {
		size, suffixes = size/1000, suffixes[1:]
	}
	return fmt.Sprintf("%s%.4g%s", m.sign(amount), size, suffixes[0])
}

func whole(number float64) string { return humanize.Commaf(math.Round(number)) }

func count(integer any) string { return message.NewPrinter(language.English).Sprint(integer) }

func percent(share float64) string { return fmt.Sprintf("%.3g%%", 100*share) }

// roundBelow returns the largest of 1, 2, 5, 10, 20, … (or their tenths) up to limit.
func roundBelow(limit float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(limit)))
	for _, factor := range []float64{5, 2} {
		if factor*power <= limit {
			return factor * power
		}
	}
	return power
}
