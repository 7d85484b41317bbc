package report

import (
	"fmt"
	"math"
	"strconv"

	"github.com/dustin/go-humanize"
	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"github.com/tidepool-compute/tidepool/models/flood"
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

// Span writes a range. An end that is lost in the other's last digit is zero: $3.98 to $1.47M would read as millions.
func (m Money) Span(r *flood.Range) string {
	if r == nil {
		return "unknown"
	}
	end := func(amount, other float64) string {
		if 1000*math.Abs(amount) < math.Abs(other) {
			amount = 0
		} else if math.Abs(amount) < 1000 && math.Abs(other) >= 1000 {
			return m.Exact(amount)
		}
		return m.Short(amount)
	}
	return end(r.Low, r.High) + " to " + end(r.High, r.Low)
}

func whole(number float64) string { return humanize.Commaf(math.Round(number)) }

// peak writes a flow in whole units, or a small flow or a sea level with two decimals.
func peak(size float64) string {
	if math.Abs(size) < 100 {
		return strconv.FormatFloat(math.Round(100*size)/100+0, 'f', -1, 64)
	}
	return whole(size)
}

func count(integer any) string { return message.NewPrinter(language.English).Sprint(integer) }

func percent(share float64) string { return fmt.Sprintf("%.3g%%", 100*share) }

// roundBelow returns the largest of 1, 2, 5, 10, 20, … (or their tenths) up to limit.
func roundBelow(limit float64) float64 {
	exponent := 0
	for math.Pow10(exponent) > limit && limit > 0 {
		exponent--
	}
	for math.Pow10(exponent+1) <= limit {
		exponent++
	}
	power := math.Pow10(exponent)
	for _, factor := range []float64{5, 2} {
		if factor*power <= limit {
			return factor * power
		}
	}
	return power
}
