package volunteer

// A battery that has drained below flatPercent stops the work, whatever the terms, until it is back at chargedPercent.
const flatPercent, chargedPercent = 30, 35

// A powerReading is of a machine's supply. The zero value is that of a desktop.
type powerReading struct {
	onBattery bool
	// hasCharge says that there is a battery, and that it tells its percent.
	hasCharge bool
	percent   int
}

// A batteryGuard goes by the charge, since work can drain a battery beside a weak charger, and a dead one stays empty beside a good one.
type batteryGuard struct {
	last  powerReading
	isLow bool
}

func (b *batteryGuard) observe(now powerReading) {
	isDraining := now.onBattery || b.last.hasCharge && now.percent < b.last.percent
	b.isLow = now.hasCharge && (isDraining && now.percent < flatPercent || b.isLow && now.percent < chargedPercent)
	b.last = now
}
