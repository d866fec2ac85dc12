# Four members could end enrolment by code

- **Found by** a review and a tester (models).
- **How it showed.** Each issued 30,000 codes, and the admins' `invite` then failed.
- **Cause.** A full hub refused everyone, and believed any end date.
- **Fix.** A full hub ends codes of the member with most, unused ones first. No code is taken for more than 30 days.
- **Cost.** With five or more large issuers, a large roll-out may lose codes down to an equal share.
- **Test.** `TestAMemberHasAQuota` and `TestNoCodeOutlastsItsLifetime`.
