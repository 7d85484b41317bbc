package study

import "errors"

// oneMapDraws put the mean loss of even one building within about 1%.
const oneMapDraws = 10_000

// oneMap turns maps.file into a study whose one flood comes every year. It must come before the settings.
func (l *loader) oneMap() error {
	f := l.file
	if l.OneMap = f.Maps.File != ""; !l.OneMap {
		return nil
	}
	if f.Maps.Files != nil || f.Maps.DamageBegins != nil || f.Scenarios != nil || f.Economics != nil {
		return errors.New("maps.file prices one flood that has no return period, so the study takes no maps.files, damage_begins, scenario or economics")
	}
	if f.Maps.Files = map[string]string{"1": f.Maps.File}; f.Years == 0 && f.Precision == 0 {
		f.Years = oneMapDraws
	}
	return nil
}
