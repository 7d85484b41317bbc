package fleet

import "github.com/tidepool-compute/tidepool/client"

func (f *Fleet) secretOf(office int) []byte {
	f.inviting.Lock()
	defer f.inviting.Unlock()
	return f.secrets[office]
}

// inviteAnewIfRestored comes before a newcomer joins. If it fails, it is tried again for the next.
func (f *Fleet) inviteAnewIfRestored() {
	if f.config.OperatorFile == "" {
		return
	}
	f.inviting.Lock()
	defer f.inviting.Unlock()
	operator, err := client.LoadConfig(f.config.OperatorFile)
	if err != nil || operator.Token == f.config.Operator.Token {
		return
	}
	invited := &Fleet{config: Config{Profile: f.config.Profile, Operator: operator}}
	if invited.config.Invite, err = Invite(f.ctx, operator); err == nil && invited.inviteOffices(f.ctx) == nil {
		f.config.Operator, f.secrets = operator, invited.secrets
	}
}
